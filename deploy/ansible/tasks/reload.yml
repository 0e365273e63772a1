- ansible.builtin.import_tasks: deliver.yml
  when: node.installed != wanted

- name: Reload the node
  ansible.builtin.command: systemctl kill --signal HUP --kill-who main {{ unit }} # `reload` would wait for a node that is not ready
  when: node.running.loaded | default('') != wanted.loaded
  changed_when: true
