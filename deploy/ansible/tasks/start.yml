- name: Stop the whole venue
  ansible.builtin.systemd: { name: "{{ unit }}", state: stopped }
  when: not stopped

- ansible.builtin.import_tasks: deliver.yml

- name: Retire a link whose place the edge takes
  ansible.builtin.systemd: { name: kestrel@link, state: stopped, enabled: false }
  when: role == 'edge' and ansible_host not in link_hosts
  vars:
    own: "{{ hostvars.localhost.listed.links | selectattr('public', 'defined') | list }}"
    link_hosts: >-
      {{ (own | map(attribute='public') | list + own | map(attribute='address', default='') | list)
         | map('regex_replace', ':[0-9]+$', '') | map('trim', '[]') | list }}

# The first `kestrel init` leaves a mark in the data folder of each controller and origin, which says that an empty
# disk is the venue's first and not a lost one. A mark must never be used twice. So it is deleted here before the node
# starts, and one that comes back from a backup is not delivered while a node of its role is in service.
- name: Deliver the mark of a new venue
  ansible.builtin.shell: '[ -n "$(ls -A {{ folder }}/data)" ] || install -o kestrel -g kestrel -m 600 /dev/null {{ folder }}/data/{{ mark }}'
  when: data_here == [mark] and not role_has_served
  changed_when: true

- name: Delete it here
  ansible.builtin.file: { path: "{{ hall_folder }}/data/{{ mark }}", state: absent }
  when: data_here == [mark]
  delegate_to: localhost

- name: Start the node
  ansible.builtin.systemd: { name: "{{ unit }}", state: started, enabled: true, no_block: true }
