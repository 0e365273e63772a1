# The options, to give with -e. Paths are on the machine that runs the playbook.

# The venue file.
venue: venue.yaml
# The folder of `kestrel init`, with the venue's keys. The first run makes it.
hall: "{{ venue | realpath | dirname }}/hall"
# The folder that holds the Debian packages.
packages: dist
# Nodes to leave alone, with commas between them, such as one whose machine is away. They count as lost.
skip: ""
# Nodes to restart even if nothing has changed: names, or controllers, origins, edges, links, locators, cameras or nodes.
restart: ""
# Stops the whole venue first. It is for changes that cannot be made one node at a time.
# It has no gain to measure, and is off because every fan loses the picture. Turn it on between events, when the playbook asks for
# it (journal/installing.md).
stop_all: false
# How long a node may take to be ready, and how long the venue may take to be able to spare one.
ready_seconds: 120
spare_seconds: 20
