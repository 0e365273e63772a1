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

# A disabled unit was stopped by an earlier run, or given up by the operator.
- name: Check that no stopped node leaves its disk behind
  when: left is not unreachable and left.stdout != 'active'
  block:
    - name: Ask whether it is meant to run
      ansible.builtin.command: systemctl is-enabled {{ unit }}
      vars: { ansible_host: "{{ last_machine }}" }
      register: enabled
      changed_when: false
      failed_when: false

    - name: Stop if it is
      ansible.builtin.fail:
        msg: >-
          {{ inventory_hostname }} does not serve on {{ last_machine }}, where it may have the only copy of a replay or a report, so no node was touched.
          Start it there. If its disk is lost, or you have carried it across, run `systemctl disable {{ unit }}` there. {{ run_again }}
      when: enabled.stdout == 'enabled'

- name: Check that a running node can be spared
  when: left.stdout | default('') == 'active'
  vars:
    stopping: "{{ groups.moving }}"
    run_again: Mend that, or run `systemctl disable --now {{ unit }}` on {{ last_machine }} and carry {{ folder }} across yourself. Then run the playbook again.
  block:
    # The controllers would also count on one that has been taken out of the venue file.
    - name: Stop if no other stays
      ansible.builtin.fail:
        msg: "{{ inventory_hostname }} would have no {{ role }} of the venue file to copy from, so no node was touched. {{ run_again }}"
      when: not role_has_served

    - ansible.builtin.import_tasks: spare.yml

- name: Stop it there
  ansible.builtin.command: systemctl disable --now {{ unit }}
  vars: { ansible_host: "{{ last_machine }}" }
  register: disabled
  changed_when: true
  failed_when: disabled.rc != 0 and left.stdout == 'active' # otherwise the package may be gone
  when: left is not unreachable
