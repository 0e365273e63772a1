# T26-4, T26-5: cameras that pushed were lost on the way to ffmpeg

A tester found both.

**T26-4.** A camera that pushed RTSP over UDP was told to send to ffmpeg's address, which is on loopback. So it worked only in our tests. UDP is now refused with 461, and ffmpeg's default then tries TCP.
To relay the datagrams would have kept cameras that have only UDP, but they carry no key. Our first mend answered the offer itself, and the listening ffmpeg hung up at the gap in the requests' numbers.
`TestACameraThatOffersUDPIsAskedForTCP`, and with a real ffmpeg `TestDroppedTagsThatAreToldOnceStayDropped`.

**T26-5.** The RTMP library parsed each message and wrote it anew. That dropped the channel layout of AAC in 5.1(side) or quad, and refused AAC Main. It now only signs the camera in, and the raw messages become FLV.
So Sorenson and Nellymoser play too, which it had refused. Encrypted RTMPE, which no document offered, is now turned away. `TestAnyAACAndTheOlderCodecsPlayByRTMP`.
