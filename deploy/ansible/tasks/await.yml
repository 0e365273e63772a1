- name: Wait until the node is ready, and runs what it should
  ansible.builtin.shell: "{{ survey_script }}"
  register: survey
  until: settled | bool
  retries: "{{ [await_seconds | default(ready_seconds) | int // 2, 1] | max }}"
  delay: 2
  changed_when: false
  ignore_errors: true

- name: Stop if it does not
  ansible.builtin.fail:
    msg: >-
      {{ inventory_hostname }} {{ 'does not run what it was given' if ready else 'is not ready' }}, so no further node is touched.
      Its unit is {{ node.state }}, and says "{{ node.status }}". Read `journalctl -u {{ unit }}` on {{ ansible_host }}. {{ run_again }}
  when: not settled
