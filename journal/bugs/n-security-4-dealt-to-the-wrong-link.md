# N-security-4: a tap that left a thief's take asked the thief for the true one

## How it showed

With the honest link's round trip at 400 ms, and a thief that answered first with a standby encoder's take, 3 of 20 taps took 1.2 to 1.3 s.

## Cause

On moving to the camera's take, the phone dealt the key frame to the nearest link, which was the thief. It asked the honest link only when the key frame was late, and then began again a rung lower, which cost another round trip.

## Fix

A viewing that changes take before its first picture counts each link that still names the old take as lacking the new one, until that link's next status.

## Cost

Such a link, if it is honest and has just had the news, is dealt nothing for up to 0.5 s. A thief that names the true take and then withholds it costs a rescue, as it always has.

## Tests

`TestATapShowsNothingOfAStandbyEncoder`.

## Attacked

An independent review tried 28 mixes of delays and orders, with and without the fix. It helps in most, and caused [N-security-7](n-security-7-left-as-lacking.md).
