- name: Undo the playbook's own drain
  when: drain_mark is file
  delegate_to: localhost
  block:
    - name: Use the edge again
      ansible.builtin.command: { argv: [kestrel, drain, --undo, "{{ inventory_hostname }}", "{{ operator }}"] }
      changed_when: true

    - name: Delete the drain's mark
      ansible.builtin.file: { path: "{{ drain_mark }}", state: absent }
