# N-fan-2: a revoked fan was told to scan again, a stopped camera could not be rewound twice, and short screens hid the titles

Found by an independent test of the fan page. Each showed in plain use.

## Cause

All refusals had one text. A live tap on a camera that is off the air learns no window. A replay's title was under its picture, in a list of less height than that.

## Fix and cost

The page names a revocation, keeps the camera's last window, and puts titles beside the pictures on screens of up to 640 px.

## Test

`TestARevokedFanIsToldSo`, `TestAStoppedCameraCanBeRewoundAfterATapOnLive`, `TestAReplaysTitleShowsOnASmallScreen`
