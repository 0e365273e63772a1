# T43-7: an interlaced clip that was turned by a quarter stayed combed

An independent test found it. ffmpeg turns the picture before any of our filters, so its fields were columns. They are now turned back for the deinterlacer, if the stream or its container says that it is interlaced.

The same test saw that a clip of under 5 s got no warning for a `--sound-track` that it lacks. That is now also checked at a source's end.

`TestAnInterlacedClipThatIsTurnedIsDeinterlaced`, `TestAShortSourceThatLacksItsSoundTrackIsWarnedOf`
