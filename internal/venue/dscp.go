package venue

import (
	"strconv"
	"strings"
)

// DSCP is a class of traffic as switches and access points name it, such as af41 or cs0, or its number.
type DSCP string

// Number is false unless it is one of those.
func (d DSCP) Number() (int, bool) {
	name := strings.ToLower(string(d))
	for number := range 64 {
		class, drop := strconv.Itoa(number/8), number%8
		switch {
		case name == strconv.Itoa(number),
			drop == 0 && name == "cs"+class,
			drop > 0 && drop%2 == 0 && number/8 >= 1 && number/8 <= 4 && name == "af"+class+strconv.Itoa(drop/2),
			number == 46 && name == "ef":
			return number, true
		}
	}
	return 0, false
}
