# An edge with fans is drained first, since only that shows that all of them can reach another.
- name: Ask whether the edge needs a drain
  ansible.builtin.command:
    argv: [kestrel, can-stop, "{{ inventory_hostname }}", "{{ operator }}", "--without={{ skip }}"]
  delegate_to: localhost
  register: spare
  until: spare.rc == 0 or 'kestrel drain' in spare.stderr
  retries: "{{ spare_seconds | int // 2 }}"
  delay: 2
  changed_when: false
  failed_when: false
  ignore_errors: true
  when: role == 'edge'

- name: Drain it
  when: role == 'edge' and 'kestrel drain' in spare.stderr
  delegate_to: localhost
  block:
    - name: Mark the drain as the playbook's
      ansible.builtin.file: { path: "{{ drain_mark }}", state: touch, mode: "0600" }

    - name: Store the drain
      ansible.builtin.command: { argv: [kestrel, drain, "{{ inventory_hostname }}", "{{ operator }}"] }
      changed_when: true

- name: Wait until the venue can spare the node
  ansible.builtin.command:
    argv: "{{ ['kestrel', 'can-stop', operator, '--without=' ~ skip] + stopping | default(restarting) }}"
  vars:
    # An origin that restarts keeps its disk, so it need not answer.
    restarting: "{{ [inventory_hostname] + (['--without=' ~ inventory_hostname] if role == 'origin' else []) }}"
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
