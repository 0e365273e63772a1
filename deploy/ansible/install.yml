# Brings a venue's machines to what its venue file says, and to the version of the `kestrel` on this machine.
# The same command installs, applies a change and upgrades. group_vars/all.yml lists the options.
#
#   ansible-playbook /usr/share/kestrel/ansible/install.yml -e venue=venue.yaml -e packages=dist
#
# What a node needs is decided from what its process says that it runs, so a run that was cut short can be repeated.

- name: Read the venue file
  hosts: localhost
  gather_facts: false
  tasks:
    - ansible.builtin.import_tasks: tasks/inventory.yml

- name: Look at every machine before changing any
  hosts: nodes
  gather_facts: false
  any_errors_fatal: true
  tasks:
    - ansible.builtin.import_tasks: tasks/survey.yml
    - ansible.builtin.import_tasks: tasks/decide.yml

- name: Stop the nodes that move to another machine
  hosts: "{{ groups.moving | default('!all') }}"
  gather_facts: false
  any_errors_fatal: true
  tasks:
    - ansible.builtin.import_tasks: tasks/leave.yml

# Together, since a new venue's nodes wait for each other. First, since a restart needs every other node in service.
- name: Start the nodes that are not running
  hosts: nodes
  gather_facts: false
  any_errors_fatal: true
  tasks:
    - ansible.builtin.import_tasks: tasks/start.yml
      when: step == 'start'

    - name: Note the node's machine
      ansible.builtin.copy: { content: "{{ machine }}", dest: "{{ machine_note }}", mode: "0600" }
      delegate_to: localhost
      when: role in ['controller', 'origin'] and last_machine != machine

# The controllers say whether a node can be spared, so they must know the new venue first. So must all nodes if an address has changed.
- name: Prepare for the restarts
  hosts: nodes
  gather_facts: false
  any_errors_fatal: true
  tasks:
    - ansible.builtin.import_tasks: tasks/reload.yml
      when: step == 'keep' and role == 'controller' or readdressed
    - ansible.builtin.import_tasks: tasks/undrain.yml
      when: groups.controllers | map('extract', hostvars, 'step') | reject('eq', 'start') | list != []

# One that is not ready goes first: the others' restarts wait for it, and this may be the change that mends it.
- name: Restart one node at a time
  hosts: >-
    {{ groups.nodes | default([]) | select('in', groups.restart_first | default([])) | list
       + groups.nodes | default([]) | select('in', groups.restart_later | default([])) | list or '!all' }}
  gather_facts: false
  any_errors_fatal: true
  serial: 1
  tasks:
    - ansible.builtin.import_tasks: tasks/restart.yml

- name: Reload the other nodes, and wait for all
  hosts: nodes
  gather_facts: false
  any_errors_fatal: true
  tasks:
    - ansible.builtin.import_tasks: tasks/reload.yml
      when: step == 'keep' and role != 'controller' and not readdressed
    - ansible.builtin.import_tasks: tasks/await.yml
    - ansible.builtin.import_tasks: tasks/undrain.yml

    - name: Start with the machine
      ansible.builtin.systemd: { name: "{{ unit }}", enabled: true }

    - name: Name the cameras that still need a restart
      ansible.builtin.debug:
        msg: >-
          {{ inventory_hostname }} still runs version {{ node.running.version }}, with the settings that it started with.
          A restart interrupts its picture, so it is left to you: run this again with -e restart={{ inventory_hostname }}.
      when: outdated | bool
