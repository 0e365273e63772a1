# The Debian package, for nFPM. tools/dist fills in the variables.
name: kestrel
version: ${VERSION}
version_schema: none
arch: ${ARCH}
section: net
maintainer: The Kestrel authors
homepage: https://github.com/kestrel-fabric/kestrel
description: |
  streaming fabric for arenas
  Every node of a venue, the operator's commands, and the Ansible playbook.
  Installing or upgrading the package starts and restarts nothing.
depends: [systemd]
suggests: [ffmpeg, ansible-core]
umask: 0o022
scripts:
  postinstall: deploy/debian/postinst
  preremove: deploy/debian/prerm
contents:
  - { src: "${PROGRAM}", dst: /usr/bin/kestrel, expand: true }
  - { src: deploy/systemd/*.service, dst: /usr/lib/systemd/system/ }
  - { src: deploy/systemd/kestrel@edge.service.d, dst: /usr/lib/systemd/system/kestrel@edge.service.d, type: tree }
  - { src: deploy/systemd/kestrel.sysusers, dst: /usr/lib/sysusers.d/kestrel.conf }
  - { src: deploy/systemd/kestrel.rules, dst: /usr/lib/udev/rules.d/60-kestrel.rules }
  - { src: deploy/systemd/kestrel-link.sysctl, dst: /usr/share/kestrel/kestrel-link.sysctl }
  - { src: deploy/ansible, dst: /usr/share/kestrel/ansible, type: tree }
  - { src: deploy/prometheus, dst: /usr/share/kestrel/prometheus, type: tree }
  - { src: deploy/grafana, dst: /usr/share/kestrel/grafana, type: tree }
  - { src: LICENSE, dst: /usr/share/doc/kestrel/copyright }
