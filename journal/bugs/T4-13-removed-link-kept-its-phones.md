# A link that a reload removed kept its phones

Found by a tester, on real processes. A connection kept the link that it had when it was accepted. Once that link had left the
venue file it had 0 kbit/s, so its fans stayed connected with no picture.

Workers already look their phones up to follow roams. They now do so after every reload too, move each phone to its address's link, and
hang up on one that has none. The test is `TestFansFollowTheirSubnetToAnotherLinkAtAReload`.
