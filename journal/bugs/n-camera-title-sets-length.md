# A chapter's title set a clip's length

An independent test of video in found it. So did long subtitles.

**Cause.** Facts were matched anywhere in ffmpeg's log, and the length was the longest track's.

**Mend.** They come from ffprobe's JSON, and tags are taken out of the log before anything reads it. A length that is another track's gives way to that of the picture and the sound. A file with a track that ffprobe cannot open is refused.

`TestAClipsLengthIsThatOfItsPictureAndSound`
