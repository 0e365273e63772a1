# D14: a grant lasted 3.6 s on a phone that had slept

## How it showed

A fan paused, the phone slept, and the fan watched again over the same connection. When the controller then failed, the phone kept its grant for 3.6 s, where 2 s are promised.

## Cause

A link kept the best lower bound on the phone's clock that it had ever seen. A phone's monotonic clock stands still during a sleep, so that bound became too high, and every grant seemed new when it arrived.

## Fix

`proto.PhoneClock` dates grants by the newest stamp alone, so a sleep of any length is forgotten with the next message. Deadlines and the camera's time still go by the best stamp, which is
given up when one is over 0.9 s behind it. Controllers keep the plain `Clock`, by which they tell how long a batch lay in a socket.

## Cost

A message that is held up on its way to the link shortens that link's grants by as much, until the next message.

## Tests

`TestAGrantLastsFourSlotsOnAPhoneThatHasSlept`, `TestNoSleepOfAPhoneMakesAGrantSeemYounger`.

## Attacked

An independent review read the clock for a way round it, and found none for a sleep that ends before the newest stamp. A grant that is in hand, or in the socket, when the phone sleeps
still ages only while the phone is awake, until its link's next status replaces it. The phone has only its monotonic clock to go by, and a link with no plan still begins no segment above the lowest rung. That was then [shown and mended](n-players-3-grant-in-a-sleeping-phone.md).
