- name: Wait until the venue can spare the node
  ansible.builtin.command:
    argv: [kestrel, can-stop, "{{ inventory_hostname }}", --dir, "{{ hall | realpath }}/operator", "--without={{ skip }}"]
  delegate_to: localhost
  register: spare
  until: spare.rc == 0
  retries: "{{ spare_seconds | int // 2 }}"
  delay: 2
  changed_when: false
  ignore_errors: true

- name: Stop if it cannot
  ansible.builtin.fail:
    msg: >-
      {{ inventory_hostname }} was not restarted, and no further node is touched:
      {{ spare.stderr_lines | map('replace', 'kestrel: error:', '') | map('trim') | join('; ') }}. {{ run_again }}
  when: spare.rc != 0
