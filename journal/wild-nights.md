# Wild nights

`random-night` draws evenings like those that we tuned on. The scenario format allows far more, and a venue will not keep to our habits.

| Option | |
|---|---|
| Draw every field over its whole range | Most fans are then covered by no promise, and a bad evening has thirty suspects. Not tried. |
| **An ordinary evening with about three oddities, named in the result** | The share of bad evenings with each oddity points at the cause. |
