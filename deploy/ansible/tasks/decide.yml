# Gives each node its `step`: start, restart, or keep, which reloads it if need be.

- name: Ask what the node should run
  ansible.builtin.command:
    argv: [kestrel, fingerprint, --dir, "{{ hall_folder }}"]
  delegate_to: localhost
  register: fingerprint
  changed_when: false

# A camera has no stand-in, so one that is on air is restarted only when that is asked for.
- name: Decide what it needs
  ansible.builtin.set_fact:
    wanted: "{{ wanted }}"
    step: "{{ 'start' if stopped or stop_all | bool else 'restart' if asked or outdated and not on_air else 'keep' }}"
    has_served: "{{ node.state == 'active' }}"
  vars:
    wanted: "{{ fingerprint.stdout | from_json }}"
    on_air: "{{ camera and node.state == 'active' }}"
    asked: "{{ restart.split(',') | intersect(group_names + [inventory_hostname]) | length > 0 }}"

- name: Check that the package is here
  ansible.builtin.fail: { msg: "There is no {{ package }}. Give -e packages=FOLDER, with the version that `kestrel version` prints." }
  when: package is not file

- name: Check that the change can be made one node at a time
  ansible.builtin.fail:
    msg: >-
      This change cannot be made one node at a time, so no node was touched. Make it between events, with -e stop_all=true.
      {{ inventory_hostname }} runs with {{ shared }}, and would get {{ wanted.shared }}.
  vars:
    shared: "{{ node.running.shared | default('a release that has no fingerprint' if has_served else wanted.shared) }}"
  when: step != 'start' and shared != wanted.shared

- name: Warn that the controllers may wait for one that is skipped
  ansible.builtin.debug:
    msg: >-
      If a controller is among {{ skip }}, and {{ inventory_hostname }} cannot prove that its disk is not old, plans will wait for that
      controller or for `kestrel resume`. It cannot after a change of the controllers, or after a restart of its machine.
  when: role == 'controller' and step == 'start' and skip | length > 0

# An origin that serves is not ready for a moment whenever it saves a replay.
- name: Queue its restart
  ansible.builtin.group_by: { key: "restart_{{ 'later' if ready or role == 'origin' and has_served else 'first' }}" }
  when: step == 'restart'
  changed_when: false
