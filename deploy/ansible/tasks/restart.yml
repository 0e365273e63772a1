- ansible.builtin.import_tasks: survey.yml

# Once before its disk is changed, and again at the last moment.
- ansible.builtin.import_tasks: spare.yml
  when: role not in ['encoder', 'locator']
- ansible.builtin.import_tasks: deliver.yml
- ansible.builtin.import_tasks: spare.yml
  when: role not in ['encoder', 'locator']

# This returns once the new process is ready. If that takes too long, the next task says what it waits for.
- name: Restart the node
  ansible.builtin.command: timeout {{ ready_seconds }} systemctl restart {{ unit }}
  register: restarted
  changed_when: true
  failed_when: false

- ansible.builtin.import_tasks: await.yml
  vars:
    await_seconds: "{{ ready_seconds if restarted.rc == 0 else 0 }}"

- ansible.builtin.import_tasks: undrain.yml
