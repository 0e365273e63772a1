# Stops a controller or an origin on the machine that it moves away from, since two processes must not share its name. Its disk stays there.

- name: Ask whether the node still runs on its last machine
  ansible.builtin.command: systemctl is-active {{ unit }}
  vars: { ansible_host: "{{ last_machine }}" }
  register: left
  changed_when: false
  failed_when: false
  ignore_unreachable: true
  any_errors_fatal: false # or the run would end before the next task

- name: Warn of a last machine that cannot be reached
  ansible.builtin.debug:
    msg: "{{ inventory_hostname }} was on {{ last_machine }}, which cannot be reached. Disable {{ unit }} there before it returns to the network."
  when: left is unreachable

- ansible.builtin.import_tasks: spare.yml
  vars: { stopping: "{{ groups.moving }}" }
  when: left.stdout | default('') == 'active' and not stop_all | bool

- name: Stop it there
  ansible.builtin.command: systemctl disable --now {{ unit }}
  vars: { ansible_host: "{{ last_machine }}" }
  register: disabled
  changed_when: true
  failed_when: disabled.rc != 0 and left.stdout == 'active' # otherwise the package may be gone
  when: left is not unreachable
