# T43-3: 4, 8 or 16 channels in no stated order were all mixed in

An independent test found it, with a master whose third channel had talkback. The first two were taken only if ffmpeg failed, and for these counts it guesses a layout.

The decoder now reads whether the track states one, and otherwise starts again with the first two. Six channels still count as 5.1: PCM in Matroska cannot state that, and its centre has the commentary. 7.1 in such a file loses all but its front pair, with a warning.

`TestOfUnorderedChannelsOnlyTheFirstTwoAreHeard`
