// Package deploy is what a venue installs: the annotated venue file, systemd units, the Debian package, the Ansible
// playbook, alert rules and a dashboard.
package deploy

import _ "embed"

// VenueFile is the annotated venue file.
//
//go:embed venue.yaml
var VenueFile []byte
