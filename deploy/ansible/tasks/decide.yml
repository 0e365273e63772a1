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
    machine: "{{ ansible_host }}"
    last_machine: "{{ lookup('file', machine_note) if machine_note is file else '' }}"
  vars:
    wanted: "{{ fingerprint.stdout | from_json }}"
    on_air: "{{ camera and node.state == 'active' }}"
    asked: "{{ restart.split(',') | intersect(group_names + [inventory_hostname]) | length > 0 }}"

- name: Check that the package is here
  ansible.builtin.fail: { msg: "There is no {{ package }}. Give -e packages=FOLDER, with the version that `kestrel version` prints." }
  when: package is not file

- name: Compare what the running nodes must agree on
  when: step != 'start'
  vars:
    shared: "{{ node.running.shared | default('a release that has no fingerprint' if has_served else wanted.shared) }}"
    peers: "=[^ ]*" # which a reload changes
  block:
    - name: Check that the change can be made one node at a time
      ansible.builtin.fail:
        msg: >-
          This change cannot be made one node at a time, so no node was touched. Make it between events, with -e stop_all=true.
          {{ inventory_hostname }} runs with {{ shared }}, and would get {{ wanted.shared }}.
      when: shared | regex_replace(peers) != wanted.shared | regex_replace(peers)

    - name: Check that no controller moves during an upgrade
      ansible.builtin.fail:
        msg: >-
          {{ inventory_hostname }} still runs version {{ node.running.version }}, and cannot follow a controller's move, so no node was touched.
          {{ 'Add -e restart=' ~ inventory_hostname if camera else 'Finish the upgrade with the old addresses first' }}.
      when: shared != wanted.shared and node.running.version != wanted.version and not (camera and step == 'restart')

- name: Check that its disk is not on this machine
  ansible.builtin.fail:
    msg: >-
      {{ inventory_hostname }} has run on this machine, and would start without the disk in {{ hall_folder }}/data, so no node was touched.
      Rename {{ hall | realpath }} to install a new venue. To keep its keys, replays and reports, restore them from there as from a backup.
  when: mark != '' and data_here not in [[], [mark]] and node.empty and not role_has_served

# A machine has one folder for each role.
- name: Check that its machine holds no other node of its role
  ansible.builtin.fail:
    msg: >-
      {{ inventory_hostname }} would take over the disk of {{ holders | first }} on {{ machine }}, so no node was touched.
      First move {{ holders | first }} in a run of its own, and then take {{ folder }} off that machine.
      Or stop both, carry their folders across yourself, and use -e stop_all=true.
  vars:
    holders: >-
      {{ groups[role ~ 's'] | default([]) | reject('eq', inventory_hostname) | map('extract', hostvars)
         | selectattr('last_machine', 'eq', machine) | map(attribute='inventory_hostname') | list }}
  when: holders | length > 0 and not (stopped and stop_all | bool)

# A node that runs where it is wanted has only been given another address of its machine.
- name: Queue its move
  ansible.builtin.group_by: { key: moving }
  when: stopped and last_machine not in [''] + groups[role ~ 's'] | default([]) | map('extract', hostvars, 'machine') | list
  changed_when: false

- name: Check that the others of its role stay
  ansible.builtin.fail:
    msg: >-
      {{ together | join(' and ') }} would all leave their disks behind, so no node was touched. Move one {{ role }} in each run.
      Or carry their folders across yourself, and use -e stop_all=true.
  vars:
    together: "{{ groups.moving | intersect(groups[role ~ 's']) }}"
  when: "'moving' in group_names and together | length > 1 and not stop_all | bool"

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
