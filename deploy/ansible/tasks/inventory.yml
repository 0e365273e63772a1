- name: Refuse --check
  ansible.builtin.fail: { msg: "This playbook has no dry run: it must make the nodes' folders to know what they need." }
  when: ansible_check_mode

- name: Make the nodes' folders
  ansible.builtin.command:
    argv: [kestrel, init, "{{ venue | realpath }}", --out, "{{ hall | realpath }}", --keep-certificates]
  changed_when: false # what has changed shows on the nodes

- name: Read the venue as the nodes will
  ansible.builtin.set_fact:
    listed: "{{ lookup('file', hall | realpath ~ '/operator/venue.yaml') | from_yaml }}"

# In the order of their restarts. After new roots, the origins must come before the edges.
- name: List the nodes
  ansible.builtin.add_host:
    name: "{{ item.name }}"
    groups: [nodes, "{{ item.role }}s"]
    role: "{{ item.role }}"
    ansible_host: "{{ (item.address | default(item.public)).rpartition(':')[0] | trim('[]') }}"
  loop: >-
    {{ listed.controllers | map('combine', {'role': 'controller'}) | list
       + listed.origins | map('combine', {'role': 'origin'}) | list
       + listed.edges | default([]) | map('combine', {'role': 'edge'}) | list
       + listed.links | selectattr('public', 'defined') | map('combine', {'role': 'link'}) | list }}
  loop_control: { label: "{{ item.name }}" }
  when: item.name not in skip.split(',')
  changed_when: false

- name: List the cameras' encoders
  ansible.builtin.add_host:
    name: camera@{{ item.name }}
    groups: [nodes, cameras]
    role: encoder
    ansible_host: "{{ item.host }}"
  loop: "{{ listed.feeds | default([]) | selectattr('host', 'defined') | list }}"
  loop_control: { label: "{{ item.name }}" }
  when: ('camera@' ~ item.name) not in skip.split(',')
  changed_when: false

- name: List the locators
  ansible.builtin.add_host:
    name: locator@{{ item }}
    groups: [nodes, locators]
    role: locator
    ansible_host: "{{ item }}"
  loop: "{{ listed.wifi.locator.hosts | default([]) }}"
  when: ('locator@' ~ item) not in skip.split(',')
  changed_when: false

- name: Check that no machine has two nodes of one role
  ansible.builtin.fail: { msg: "Two {{ item }} have the same host. A machine has one folder and one unit for each role." }
  loop: [controllers, origins, edges, links]
  vars:
    machines: "{{ groups[item] | default([]) | map('extract', hostvars, 'ansible_host') | list }}"
  when: machines | unique != machines

- name: Check the names of the nodes to restart
  ansible.builtin.fail: { msg: "There is no node or group {{ item }} to restart." }
  loop: "{{ restart.split(',') | select | list }}"
  when: item not in groups and item not in groups.nodes
