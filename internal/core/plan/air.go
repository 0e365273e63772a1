package plan

import (
	"time"
)

// A radio shares time, and not bytes. A phone's solo rate is what it would get with all of its radio's time, so a bitrate takes
// bitrate / solo of that time.

// Air is a share of all time, in millionths.
type Air int

// AllAir is all of the time.
const AllAir Air = 1_000_000

// GuessSolo is a phone's solo rate until more is known: that of a fair signal on a 20 MHz channel. A guess that is too high fills
// the radio, and so is found out sooner than one that is too low.
const GuessSolo Kbps = 120_000

// Roughness is by how much a radio's usual time, and a solo rate, may be underestimated.
const Roughness = 1.08

// AirOf is the time that a rate takes at a solo rate, rounded up.
func AirOf(rate, solo Kbps) Air { return (AllAir*Air(rate) + Air(solo) - 1) / Air(max(solo, 1)) }

// AirIn is some airtime as a share of a period.
func AirIn(airtime, period time.Duration) Air {
	return AllAir * Air(airtime.Microseconds()) / Air(max(period.Microseconds(), 1))
}

// Of is so much of a period.
func (a Air) Of(period time.Duration) time.Duration { return period / 1000 * time.Duration(a) / 1000 }

// Share is between 0 and 1.
func (a Air) Share() float64 { return float64(a) / float64(AllAir) }

// AirFrom is the reverse of Share.
func AirFrom(share float64) Air { return Air(share*float64(AllAir) + 0.5) }

// Radio is what an edge says of a link that is one. It is zero for any other.
type Radio struct {
	// Declared is the time in which it can send, by the venue file. Free is what other traffic and interference were found to leave of that.
	Declared, Free Air
	// Usual is Free over a longer time, by which it is judged what is fair.
	Usual Air
	// Bookable is the most that a plan may grant, Granted what the grants in force take, and Used what the last slot did.
	Bookable, Granted, Used Air
	// QueueMs is how long the radio needs for what it holds, on average.
	QueueMs int
}

// Rates is what a link's sender knows of one path, as payload. Each is zero if it is not known.
type Rates struct {
	// Kbps is what the path was measured to carry beside the others, and SoloKbps its solo rate, if it is on the Wi-Fi.
	Kbps, SoloKbps Kbps
}
