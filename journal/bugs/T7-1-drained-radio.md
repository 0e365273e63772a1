# T7-1: a fan who came to a drained radio got no video

Found by a tester. The plan grants nothing on a drained link, so all its viewers wait. A radio took that to mean that it was full, and gave them no share. It no longer does while it is drained.

Test: `TestADrainedRadioServesThoseWhoHaveNoOtherLink`.
