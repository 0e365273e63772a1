# Sound alone

Origins, edges and phones carried a take with no picture, but `kestrel camera` refused a source with none.

| How to know | |
|---|---|
| A setting | The least code. But whoever sends a commentary expects it to play. |
| No picture has come for some time | A camera with a broken picture would be on the air, and healthy in the status. |
| **The source lists no picture** | Built. MPEG-TS, SDP and files list their tracks. FLV and WHIP tell each as it begins, so a live source gets 2 s, and a picture that is listed later ends the take. |

MPEG-TS with a track that is not known is still refused by name, since that is more often a picture in a new codec than data beside a radio programme.

| How to make it | |
|---|---|
| Transcode blank pictures, and drop the rungs | It would have all of the timeline's rules, for a core or more. Not built. |
| Hang up, and take the next connection for a radio | A sender such as ffmpeg does not call again. Not built. |
| **Lay the samples end to end, and encode them as a side track** | Built. With no picture to keep in step with, a stamp only tells of a gap. The sender dates it as it does any camera. |

It was tried on real processes by SRT: stock HLS played it, and it was cut, downloaded, and taken as another camera's angle. No browser has played one that this encoder made.
