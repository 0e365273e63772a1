# N-replays-18: a cut misstated what it lacked

Found by an independent test of the console (T33-2), and an audit of the code and the journal. A console that was cut off saved 3 s of 10, and blamed the camera. A camera with no take was left out in silence. A cut whose origin died once it was settled got a final 409.

**Cause.** What the answering origins lacked was taken for what nobody had.

**Mend.** While an origin is unheard, a lack says so, also where the camera did drop. The venue file's cameras are expected. A cut that is refused without every origin is settled once more, which delays that refusal.

`TestACutDoesNotBlameACameraForVideoThatAnUnheardOriginMayHave`, `TestACutSaysThatItLacksACameraOfWhichNoOriginHasATake`, `TestACutIsNotRefusedForGoodIfTheOriginWithItsFootageDiesOnceItIsSettled`
