# T12-3: the page never learned an edge's new address

Found by a tester. Only `viewer` had been taught it. An open page stayed at the lowest rung for as long as the replaced edge sent its link.

The page now does as `viewer` does. When its link's sender has not answered for 6 s, it asks the edge that it is at for the list. A second signed address does not replace the first, since an old one is signed too: dials take turns until one answers.

That put the fan page's script 142 bytes over its bound. The build now shortens private members too, and no longer spares a name because a comment has it.

`TestAPageLearnsTheNewAddressOfItsLinksSender`
