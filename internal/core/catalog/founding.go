package catalog

import "github.com/kestrel-fabric/kestrel/internal/core/originlog"

// An empty disk is a lost one, unless it is this origin's first. `kestrel init` marks a first disk, but a mark can be copied again. So it
// is believed only once: when a majority of the controllers have been heard, and none knows that this origin has had a complete disk.

// MarkedNew comes before Loaded, if the disk has that mark.
func (c *Catalog) MarkedNew() { c.markedNew = true }

// Founded says that a node is known to have had a complete disk.
func (c *Catalog) Founded(node string) { c.log.Add(originlog.FoundingOf(node)) }

// isFirstDisk tells whether there is nothing that the disk can have lost.
func (c *Catalog) isFirstDisk() bool {
	return c.markedNew && c.loaded && c.log.Read() && !c.log.Has(originlog.FoundingOf(c.config.Name))
}

// markedComplete says that the disk has the origin's own mark, which outlasts a restart.
func (c *Catalog) markedComplete() {
	c.complete, c.marked = true, true
	c.Founded(c.config.Name)
}
